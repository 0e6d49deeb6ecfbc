import asyncio
from types import SimpleNamespace

from cotune.core.messages import Launches, Update
from cotune.worker.membership import controller_link


def test_a_leads_news_does_not_pass_for_the_answer_to_an_inquiry(monkeypatch):
    answer = Update("an entry", launches=Launches(1, False, False))

    def of_job(ticket, on_leader, on_update):
        async def run():
            on_update(Update("an entry"))
            on_update(answer)

        return SimpleNamespace(run=run)

    monkeypatch.setattr(controller_link.Uplink, "of_job", of_job)
    assert asyncio.run(controller_link.ask_about(None)) is answer
