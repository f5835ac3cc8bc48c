"""Prints the default policy with copies of `examples/runbooks` beside it, for `galewatch bench --policy`.

    python -m benchmarks.runbooks > runbooks.json

The simulated fleet sends four metrics, and none that an example reads. So each runbook's conditions read the
fleet's metric for their sort of subject, and judge its every sample. For hosts, that is about 15 times as
often as a real scrape would give. The fleet has no metric of a whole service, so such a condition is idle.

None may act, since the fleet's script would not expect it. A condition of five minutes or more gets
the default policy's thresholds, so that each spike and incident begins a run. The others' are out of reach.
"""

import argparse
import json
from itertools import cycle
from pathlib import Path

import yaml

from galewatch.policy.parse import default_policy_text

EXAMPLES = Path(__file__).resolve().parent.parent / "examples/runbooks"
SECTIONS = "signals", "conditions", "actions", "rules"
REFERENCES = {
    "signal",
    "condition",
    "any",
    "fact",
    "failing_before_deploy",
    "undoes",
    "after",
    "action",
    "actions",
}
MODELS = {"host": "host_faulty", "tenant": "tenant_surge", "instance": "service_slow"}
"""For each sort of subject, the default policy's condition whose metric is read."""
OUT_OF_REACH = {"fires": {"above": 1e9}, "clears": {"below": 1e8}}


def renamed(part, suffix, is_name=False):
    if isinstance(part, dict):
        return {key: renamed(value, suffix, key in REFERENCES) for key, value in part.items()}
    if isinstance(part, list):
        return [renamed(one, suffix, is_name) for one in part]
    return part + suffix if is_name else part


def adapted(path, default, suffix, is_fed, has_own_signals):
    runbook = yaml.safe_load(path.read_text())
    runbook["signals"].pop("deploy", None)
    runbook = {
        section: {name + suffix: renamed(part, suffix) for name, part in runbook.get(section, {}).items()}
        for section in SECTIONS
    }
    signals = runbook["signals"]
    for condition in (one for one in runbook["conditions"].values() if "signal" in one):
        signal = signals.pop(name := condition["signal"])
        model = default["conditions"].get(MODELS.get(signal["of"]))
        limits = model if model and condition.get("for_s", 0) >= 300 else OUT_OF_REACH
        for part in condition, *condition.get("overrides", ()):
            part |= {"fires": limits["fires"], "clears": limits["clears"]}
        metric = model["signal"] if is_fed and model else None
        if metric and not has_own_signals:  # Its own stays declared, since even an idle signal has a cost.
            condition["signal"], metric = metric, None
        kept = {field: signal[field] for field in ("of", "rate_s") if field in signal}
        signals[name] = kept | {"metric": metric or f"never_sent_of_{signal['of']}"}
    for action in runbook["actions"].values():
        action.pop("actuator", None)
    return runbook


def policy_with(count, idle=0, own_signals=0):
    default, policy = yaml.safe_load(default_policy_text()), yaml.safe_load(default_policy_text())
    paths = sorted(path for path in EXAMPLES.glob("*.yaml") if "." not in path.stem)
    for number, path in zip(range(count), cycle(paths), strict=False):
        runbook = adapted(path, default, f"_{number + 1}", number < count - idle, number < own_signals)
        for section in SECTIONS:
            policy[section] |= runbook[section]
    return policy


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--count", type=int, default=50)
    parser.add_argument("--idle", type=int, default=0, help="So many read a metric that never comes.")
    parser.add_argument(
        "--own-signals", type=int, default=0, help="So many keep their signals, so the log stores copies."
    )
    print(json.dumps(policy_with(**vars(parser.parse_args())), indent=1))
