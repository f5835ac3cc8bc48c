"""The files of `examples/runbooks`."""

from pathlib import Path

import yaml

from galewatch.policy.parse import starter_policy_text

FOLDER = Path(__file__).resolve().parents[2] / "examples/runbooks"
NAMES = sorted(path.stem for path in FOLDER.glob("*.yaml") if "." not in path.stem)


def policy_text(name):
    return starter_policy_text() if name == "starter" else (FOLDER / f"{name}.yaml").read_bytes()


def runner_file(name):
    return FOLDER / f"{name}.runner.yaml"


def merged(texts):
    """Several files' sections, pasted together. A name that two of them have must mean the same in both."""
    whole = {}
    for text in texts:
        for section, parts in yaml.safe_load(text).items():
            if section == "format":
                whole[section] = parts
                continue
            for name, part in parts.items():
                assert whole.setdefault(section, {}).setdefault(name, part) == part, f"{section}.{name}"
    return whole
