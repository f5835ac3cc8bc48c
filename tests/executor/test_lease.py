"""A caller that is paused after every check of its own, in the write itself."""

import contextlib
import importlib.metadata
import os
import signal
import socket
import subprocess
import sys
import time

import pytest

from galewatch.executor import lease
from tests.programs import python_package

CALLER = """
import functools, os, signal, sys, time, uvloop, yarl
from aiohttp.http import StreamWriter
from galewatch.actuators.base import Attempt
from galewatch.actuators.webhook import Webhook
from galewatch.executor import lease

url, lease_s = yarl.URL(sys.argv[1]), float(sys.argv[2])

def after_a_pause(write):
    def paused(*given):
        os.kill(os.getpid(), signal.SIGSTOP)
        write(*given)
    return paused

StreamWriter._write = after_a_pause(StreamWriter._write)
StreamWriter._writelines = after_a_pause(StreamWriter._writelines)

async def permit():
    return lambda: lease.until(time.monotonic() + lease_s)

async def call():
    webhook = Webhook(lambda: url)
    await webhook.execute(Attempt("a", 1, 1, "drain_host", "h1", {}), permit)
    await webhook.close()

uvloop.run(call())
"""


@pytest.mark.parametrize(("lease_s", "received"), [(3, b""), (600, b"POST")])
def test_a_call_does_not_leave_after_its_lease(lease_s, received):
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as cleanup:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        caller = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", CALLER, url, str(lease_s)]))
        cleanup.callback(caller.kill)
        assert os.WIFSTOPPED(os.waitpid(caller.pid, os.WUNTRACED)[1])
        time.sleep(3.5 + lease.GRACE_S)
        caller.send_signal(signal.SIGCONT)
        assert cleanup.enter_context(listener.accept()[0]).recv(4) == received


def test_a_lease_that_has_run_out_allows_no_write_and_one_that_was_left_ends_nothing():
    with lease.until(deadline := time.monotonic() + 3):
        pass
    time.sleep(3.5 + lease.GRACE_S)
    with pytest.raises(TimeoutError), lease.until(deadline):
        pass


PAUSED_AFTER_ITS_LEASE = """
import contextlib, os, signal, sys, uvloop, yarl
from galewatch.actuators.base import Attempt
from galewatch.actuators.webhook import Webhook

@contextlib.contextmanager
def then_a_pause():
    yield
    os.kill(os.getpid(), signal.SIGSTOP)

async def permit():
    return then_a_pause

async def call():
    await Webhook(lambda: yarl.URL(sys.argv[1])).execute(Attempt("a", 1, 1, "drain_host", "h1", {}), permit)

uvloop.run(call())
"""


@pytest.mark.parametrize("is_the_oldest", [False, True])
def test_a_call_has_left_when_its_lease_ends_with_any_uvloop_that_is_allowed(is_the_oldest):
    """Some versions only queue a write, and send it when the loop next turns."""
    (wanted,) = (one for one in importlib.metadata.requires("galewatch") if one.startswith("uvloop"))
    oldest = {"PYTHONPATH": str(python_package(wanted.replace(">=", "==")))} if is_the_oldest else {}
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as cleanup:
        words = [
            sys.executable,
            "-c",
            PAUSED_AFTER_ITS_LEASE,
            f"http://127.0.0.1:{listener.getsockname()[1]}",
        ]
        caller = cleanup.enter_context(subprocess.Popen(words, env=os.environ | oldest))
        cleanup.callback(caller.kill)
        assert os.WIFSTOPPED(os.waitpid(caller.pid, os.WUNTRACED)[1])
        (connection := cleanup.enter_context(listener.accept()[0])).settimeout(10)
        assert connection.recv(4) == b"POST"
