"""Each row of the table in docs/runner.md, against a real process."""

import asyncio
import resource
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from yarl import URL

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.webhook import Webhook
from galewatch.cluster import certificates
from galewatch.cluster.config import Machine
from galewatch.runner.process import birth_of
from tests.programs import eventually, free_port
from tests.runner.rig import request


def test_a_value_is_one_argument_and_the_request_is_the_input(runner):
    sent = request(kind="unit", fence=2**63 - 1, params={"unit": "a b; $(echo c) 'd' * {target} ø\n"})
    assert runner.post("/execute", sent)[0] == 202
    assert runner.ended() == {"state": "done", "note": "out err �", "fenced": False}
    (run,) = runner.runs()
    assert (run["args"], run["request"]) == (["h1", sent["params"]["unit"]], sent)
    assert runner.execute("b", fence=2**63 - 2) == 409


def test_what_is_turned_away_runs_nothing_and_raises_no_fence(runner):
    assert [runner.post(route, request(), "wrong")[0] for route in ("/execute", "/settle")] == [401, 401]
    assert runner.execute(kind="other", fence=9) == runner.execute(target="-rf") == 422
    for params in {}, {"unit": "db-1"}, {"unit": "-x"}, {"unit": ""}, {"unit": "a\0"}, {"unit": ["a"]}:
        assert runner.execute(kind="unit", fence=9, params=params) == 422
    for body in b"", b"[]", b'{"id": "\xff"}', request(fence=2**63), request(id="\ud800"), {"id": "a"}:
        assert runner.post("/execute", body)[0] == 400
    assert runner.settle("void")["state"] == "void"
    assert runner.execute("void", fence=9) == 409
    assert runner.execute() == 202
    assert (runner.execute("late", fence=4), runner.execute(), runner.ended()["state"]) == (409, 202, "done")
    assert runner.execute("void", attempt=2, fence=1, target="h2") == 202
    assert runner.began(2)["args"] == ["h2"]
    assert len(runner.runs()) == 2


def test_a_failure_has_its_status_and_the_end_of_its_output(runner):
    runner.execute(params={"status": 3, "noise": 5_000_000})
    told = runner.ended()
    assert told["state"] == "failed"
    assert told["note"] == "exit status 3: " + "x" * 390 + "out err �"
    assert runner.execute("b", kind="absent") == 202
    assert runner.ended("b") == {
        "state": "failed",
        "note": f"{runner.folder}/absent could not be started: No such file or directory",
        "fenced": False,
    }


def test_a_daemon_that_keeps_the_output_open_does_not_hold_up_the_end(runner):
    runner.execute(params={"child": True, "daemon": True, "waits": True})
    assert runner.ended()["state"] == "done"
    assert birth_of(runner.began()["pid"])


def test_of_a_call_and_a_question_that_race_only_one_wins(runner):
    names = [str(number) for number in range(40)]
    with ThreadPoolExecutor(30) as pool:
        calls = [
            [pool.submit(call, name) for call in (runner.execute, runner.settle, runner.execute)]
            for name in names
        ]
    started = []
    for name, (first, told, second) in zip(names, calls, strict=True):
        is_void = told.result()["state"] == "void"
        assert first.result() == second.result() == (409 if is_void else 202)
        assert runner.ended(name)["state"] == ("void" if is_void else "done")
        started += [] if is_void else [name]
    assert sorted(run["request"]["id"] for run in runner.runs()) == sorted(started)


def test_an_abort_ends_the_whole_group_with_sigterm_and_then_sigkill(runner):
    runner.execute("parent", params={"waits": True, "stubborn": True, "child": True})
    child = runner.began()["pid"]
    runner.execute("stubborn", params={"waits": True, "stubborn": True})
    runner.began(2)
    assert runner.settle("unsent", abort="a stop")["state"] == "void"
    runner.settle("parent", abort="a stop"), runner.settle("stubborn", abort="a stop")
    assert runner.ended("parent") == {
        "state": "failed",
        "note": "aborted, signal 15 (Terminated)",
        "fenced": False,
    }
    assert runner.ended("stubborn") == {
        "state": "failed",
        "note": "aborted, signal 9 (Killed)",
        "fenced": False,
    }
    eventually(lambda: not birth_of(child), "the child to be killed")


def test_a_second_runner_does_not_start_and_changes_nothing(runner):
    runner.execute(params={"waits": True})
    second = subprocess.run(runner.command("--listen", f"127.0.0.1:{free_port()}"), capture_output=True)
    assert (second.returncode, b"is in use by another runner" in second.stderr) == (2, True)
    assert runner.settle()["state"] == "running"


def test_sigterm_takes_no_new_attempt_and_lets_a_command_end(runner):
    runner.execute(params={"waits": True})
    runner.process.terminate()
    eventually(lambda: "stopping" in (runner.folder / "runner.log").read_text(), "it to hear")
    assert (runner.execute("b"), runner.execute()) == (429, 202)
    runner.let_commands_end()
    assert runner.process.wait() == 0
    runner.start()
    assert (runner.settle()["state"], runner.settle("b")["state"]) == ("done", "void")


def test_sigterm_aborts_a_command_that_goes_on(runner):
    runner.execute(params={"waits": True})
    runner.process.terminate()
    assert runner.process.wait() == 0
    runner.start()
    assert runner.settle() == {"state": "failed", "note": "aborted, signal 15 (Terminated)", "fenced": False}


def test_sighup_reads_good_files_again_and_ignores_bad_ones(runner):
    runner.execute()
    runner.declare(other={"argv": ["relative"]})
    runner.process.send_signal(signal.SIGHUP)
    eventually(lambda: "nothing was reloaded" in (runner.folder / "runner.log").read_text(), "the refusal")
    assert runner.execute("b") == 202
    runner.declare(other={"argv": runner.job})
    (runner.folder / "password").write_text("new")
    runner.process.send_signal(signal.SIGHUP)
    eventually(lambda: runner.post("/execute", request("c", kind="other"), "new")[0] == 202, "the new files")
    assert [runner.post("/execute", request(name), "new")[0] for name in "ad"] == [202, 422]


def test_a_disk_that_takes_no_write_starts_nothing_and_still_aborts(runner):
    runner.execute(params={"waits": True})
    runner.began()
    usual = resource.prlimit(runner.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(runner.process.pid, resource.RLIMIT_FSIZE, (0, usual[1]))
    assert runner.execute("b") == runner.post("/settle", {"id": "b", "attempt": 1})[0] == 503
    stop = {"id": "a", "attempt": 1, "abort": "a stop"}
    eventually(lambda: "failed" in runner.post("/settle", stop)[1], "the abort")
    resource.prlimit(runner.process.pid, resource.RLIMIT_FSIZE, usual)
    eventually(lambda: runner.post("/settle", {"id": "b", "attempt": 1})[0] == 200, "the disk")
    assert (runner.settle("b")["state"], len(runner.runs())) == ("void", 1)
    runner.process.terminate(), runner.process.wait(), runner.start()
    assert runner.settle()["state"] == "failed"


def test_it_serves_https_and_renews_its_certificate_at_sighup(unstarted):
    runner, identity = unstarted, unstarted.folder / "identity.pem"

    def issue():
        authority, key = certificates.make_authority("test")
        identity.write_bytes(
            certificates.make_identity(Machine("r", "127.0.0.1", 1, 0, False), authority, key)
        )
        runner.tls = ssl.create_default_context(cadata=authority.decode())

    issue()
    runner.url = runner.url.replace("http:", "https:")
    runner.start("--cert", identity, "--key", identity)
    assert runner.execute() == 202
    issue()
    assert runner.execute() == 0
    runner.process.send_signal(signal.SIGHUP)
    eventually(lambda: runner.execute() == 202, "the new certificate")


@pytest.mark.parametrize("password", ["a:b@c/d %41+=", "blåbær", "пароль"])
def test_an_executor_gets_in_with_an_awkward_password_from_a_windows_file(unstarted, password):
    (unstarted.folder / "password").write_bytes(f"\ufeff{password}\r\nanother line".encode())
    unstarted.start()

    async def ask():
        webhook = Webhook(lambda: URL(unstarted.url).with_password(password))
        reply = await webhook.settle(Attempt("a", 1, 1, "job", "h1", {}))
        await webhook.close()
        return reply

    assert asyncio.run(ask()).outcome is Outcome.VOID


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--listen", "runner.invalid:8000"], "needs a certificate"),
        (["--listen", "8000"], "is not HOST:PORT"),
        (["--cert", "password"], "both --cert and --key"),
        (["--cert", "password", "--key", "password"], "are not a PEM certificate"),
        (["--password-file", "ran"], "it is empty"),
    ],
)
def test_bad_options_are_refused(unstarted, words, cause):
    ended = subprocess.run(unstarted.command(*words), capture_output=True, text=True, cwd=unstarted.folder)
    assert (ended.returncode, cause in ended.stderr) == (2, True), ended.stderr
