"""The `cotune` command, for tests whose own event loop must go on meanwhile."""

import asyncio
import json

from typer.testing import CliRunner

from cotune.cli.main import app


async def run_command(cluster, *words):
    words = [*map(str, words), "--cluster", str(cluster.folder)]
    result = await asyncio.to_thread(CliRunner().invoke, app, words, catch_exceptions=False)
    return json.loads(result.stdout) if "--json" in words else result.stdout
