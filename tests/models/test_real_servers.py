"""llama.cpp and Ollama take our questions, and their answers are votes. They need not be right."""

import asyncio
import itertools
from functools import partial

import pytest

from tests.cluster import running_cluster, samples
from tests.models import servers
from tests.models.scene import KEY, machine, outcome_of, question, setting_for
from tests.models.test_models import logged, with_key
from tests.programs import eventually


@pytest.fixture(scope="module")
def urls(tmp_path_factory):
    folder = tmp_path_factory.mktemp("servers")
    with servers.ollama(folder) as (ollama, gguf), servers.llama_cpp(folder, gguf, KEY) as llama_cpp:
        yield {"ollama": ollama, "llama.cpp": llama_cpp}


def test_real_servers(urls, tmp_path):
    """One test, so that the servers start once however tests are dealt out."""

    def ask(number, url, name, **bounds):
        reasoners = machine(folder := tmp_path / str(number))
        text = logged(folder, setting_for(with_key(*url), name, timeout_s=45, **bounds))

        async def call():
            return await outcome_of(reasoners.open(text), question())

        return asyncio.run(call()), reasoners.meter.tokens

    for number, (url, name) in enumerate([(urls["llama.cpp"], ""), (urls["ollama"], servers.NAME)]):
        said, tokens = ask(number, [url], name)
        assert said.summary.startswith(servers.NAME), said
        assert 200 < tokens["input"] < 600 and 0 < tokens["output"] < 500
    assert "401: check its key" in str(ask(2, [urls["llama.cpp"], "wrong"], servers.NAME)[0])
    assert "404" in str(ask(3, [urls["ollama"]], "no-such-model")[0])
    numbers = itertools.count(4)

    def is_cut_short(url):
        """The model sometimes ends by itself within the limit."""
        said, tokens = ask(next(numbers), [url], servers.NAME, output_tokens_max=16)
        assert tokens["output"] <= 16, url
        return "cut short" in str(said)

    for url in urls.values():
        eventually(partial(is_cut_short, url), f"{url} to reach the limit")

    zones = [word for url in (with_key(urls["llama.cpp"]), urls["ollama"]) for word in ("--reasoner", url)]
    with running_cluster(tmp_path, extra=[*zones, "--reasoner-model", servers.NAME]) as cluster:
        cluster.send(samples("hw_errors", 50, host="h1"))

        def votes():
            numbers = [decision["number"] for decision in cluster.decisions()]
            return [vote for n in numbers for vote in cluster.json("GET", f"/v1/decisions/{n}/why")["votes"]]

        assert all(vote["summary"].startswith(f"{servers.NAME}: ") for vote in eventually(votes, "a vote"))
