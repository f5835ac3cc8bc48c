"""A `sitecustomize` with which a test makes hours pass on a real cluster.

The file `ahead` beside it holds how far the wall clocks are ahead, which is also the least steady time.
"""

import threading
import time
from pathlib import Path

from galewatch.log.raft.sequencer import Sequencer

_real_time, _real_times = time.time, Sequencer.times
_ahead = [0.0]


def _look():
    _ahead[0] = float(Path(__file__).with_name("ahead").read_text())


def _keep_looking():
    while True:
        time.sleep(0.1)
        _look()


def _times(sequencer):
    log_time, steady = _real_times(sequencer)
    return log_time, max(steady, _ahead[0])


_look()
threading.Thread(target=_keep_looking, daemon=True).start()
time.time, Sequencer.times = lambda: _real_time() + _ahead[0], _times
