"""How long a write is waited for."""

import asyncio
import signal

import pytest

from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.entries import FrameBatch, Kind
from tests.log.processes import Processes, Producer


def test_a_large_write_is_waited_for_as_long_as_it_may_take_to_send_and_a_small_one_is_not(tmp_path):
    async def scene():
        async with Processes(tmp_path, size=3, quorum_silence_s=600, election_s=3) as cluster:
            client = cluster.client()
            await Producer(client, "p").send(1)
            leader = await cluster.settled()

            def signal_followers(how):
                for name, process in cluster.running.items():
                    if name != leader:
                        process.send_signal(how)

            signal_followers(signal.SIGSTOP)
            large = asyncio.create_task(
                client.append(Kind.EVENTS, bytes(12 << 20), [FrameBatch(1)], resend=False)
            )
            await asyncio.sleep(api.PATIENCE_S + 1)
            signal_followers(signal.SIGCONT)
            assert (await large).verdicts

            signal_followers(signal.SIGSTOP)
            with pytest.raises(Unavailable):
                await asyncio.wait_for(client.append(Kind.RECORD, b"x", resend=False), api.LONGEST_WAIT_S / 2)

    asyncio.run(scene())
