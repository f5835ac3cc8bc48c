"""Real model servers, with a model that is small enough for a test. It proves the protocol, and no more."""

import os
import re
import subprocess
import urllib.request
from contextlib import contextmanager

import huggingface_hub

from tests.programs import TOOLS, conda, free_port, running

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
NAME = "smol"


def _answers(url):
    return lambda: urllib.request.urlopen(url, timeout=5).status == 200


@contextmanager
def ollama(folder):
    """Its URL, and the model as a GGUF file, which Ollama makes from the published weights."""
    program, address = conda("ollama", "ollama=0.24=cpu*") / "ollama", f"127.0.0.1:{free_port()}"
    weights = huggingface_hub.snapshot_download(
        MODEL, local_dir=TOOLS / NAME, allow_patterns=["*.json", "model.safetensors", "merges.txt"]
    )
    (folder / "Modelfile").write_text(f"FROM {weights}\nPARAMETER num_thread 2\nPARAMETER num_ctx 4096\n")
    env = os.environ | {"HOME": str(folder), "OLLAMA_HOST": address, "OLLAMA_NO_CLOUD": "1"}

    def run(*words):
        return subprocess.run([program, *words], env=env, cwd=folder, check=True, capture_output=True).stdout

    with running([program, "serve"], folder / "ollama.log", _answers(f"http://{address}"), env) as process:
        try:
            run("create", NAME)
            yield (
                f"http://{address}/v1",
                re.findall(r"^FROM (/.+)", run("show", NAME, "--modelfile").decode(), re.M)[0],
            )
        finally:
            process.terminate()  # So that it ends the process that runs the model.
            process.wait()


@contextmanager
def llama_cpp(folder, gguf, key):
    program, port = conda("llama.cpp", "llama.cpp=*=cpu*") / "llama-server", free_port()
    command = [program, "--model", gguf, "--alias", NAME, "--host", "127.0.0.1", "--port", str(port)]
    command += ["--threads", "2", "--ctx-size", "4096", "--parallel", "1", "--offline", "--api-key", key]
    with running(command, folder / "llama.log", _answers(f"http://127.0.0.1:{port}/health")):
        yield f"http://127.0.0.1:{port}/v1"
