"""Views of a cluster that follows a source."""

import subprocess
import sys


def galewatch(*words):
    return subprocess.run(
        [sys.executable, "-m", "galewatch", *map(str, words)], capture_output=True, text=True
    )


def listed(cluster, section):
    return {item["id"]: item for item in cluster.json("GET", "/v1/inventory")[section]}


def logged(cluster, kind):
    return [entry for entry in cluster.lines("/v1/log?limit=100000") if entry["type"] == kind]


def follower(cluster):
    return cluster.json("GET", "/v1/controls")["follower"]


def troubles(cluster):
    return {
        each["key"]: each["summary"] for name in cluster.running for each in cluster.status(name)["troubles"]
    }
