import pytest

from cotune.transport.certificates import context, issue


@pytest.fixture
def trusted(monkeypatch):
    """The machine trusts the certificates that come of the seed `secret`."""
    tls = context(issue(b"secret", "job:a"), False)
    monkeypatch.setattr("aiohttp.connector._SSL_CONTEXT_VERIFIED", tls)
