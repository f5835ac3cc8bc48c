"""Replays a recorded log through one part of a zone, compares checkouts on it, and makes it larger.

    galewatch bench hard-storm --duration 45 --keep run             # LOG is run/cluster/data/n1/log
    python -m benchmarks.replay play LOG PART [--of N] [--number I] [--profile storm|ordinary]
    python -m benchmarks.replay race LOG PART SRC SRC... [--of N] [--number I] [--cores 0,1,2]
    python -m benchmarks.replay tile LOG 10 LARGER_LOG
    python -m benchmarks.replay interleave LARGER_LOG 3000 FINER_LOG    # frames of 3,000 events

PART is gate, shard, arbiter or worker, or else only a gate's patches or its shard's levels.
With `--of N`, a shard has one partition of N. `benchmarks/beliefs/zone.py` has workers with slices.
`race` compares checkouts' `src` folders with the first. Times are the thread's CPU time, without
sockets or an event loop. A change that is only for speed must leave the digests as they were.
"""

import argparse
import json
import sys
from pathlib import Path

from benchmarks.replay import interleave, logs, parts, race, tile


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    jobs = parser.add_subparsers(dest="job", required=True)
    playing, racing, tiling, mixing = map(jobs.add_parser, ("play", "race", "tile", "interleave"))
    for job in playing, racing, tiling, mixing:
        job.add_argument("log", type=Path)
    for job in playing, racing:
        job.add_argument("part", choices=parts.PARTS)
        job.add_argument("--of", type=int, default=1)
        job.add_argument("--number", type=int, default=0)
    playing.add_argument("--profile", choices=logs.PHASES)
    playing.add_argument("--in-turns", action="store_true", help=argparse.SUPPRESS)
    racing.add_argument("sources", nargs="+", type=Path)
    racing.add_argument("--cores", type=lambda text: [*map(int, text.split(","))], help="one for each run")
    tiling.add_argument("times", type=int)
    tiling.add_argument("out", type=Path)
    mixing.add_argument("rows", type=int)
    mixing.add_argument("out", type=Path)
    options = parser.parse_args()

    if options.job == "tile":
        logs.write(options.out, tile.tile(logs.read(options.log), options.times))
        return
    if options.job == "interleave":
        logs.write(options.out, interleave.interleave(logs.read(options.log), options.rows))
        return
    if not 0 <= options.number < options.of or (
        options.of > 1 and options.part not in ("dealer", "shard", "worker")
    ):
        parser.error("only a dealer, shard or worker takes --of N, and --number is from 0 to N - 1")
    if options.job == "race":
        words = options.log, options.part, f"--of={options.of}", f"--number={options.number}", "--in-turns"
        race.race(
            [sys.executable, "-m", __package__, "play", *map(str, words)], options.sources, options.cores
        )
        return
    entries = logs.read(options.log)
    part = parts.PARTS[options.part](entries, options.number, options.of)
    result = parts.play(entries, part, race.Turns() if options.in_turns else lambda _: None, options.profile)
    print(json.dumps(result._asdict(), indent=None if options.in_turns else 2))


if __name__ == "__main__":
    main()
