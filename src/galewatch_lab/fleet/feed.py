"""Renders a script as JSON Lines, with no Python step for each event.

Every line has three pieces, which are looked up in tables: a timestamp, the text that its series always
sends, and an ending with the value. `lines.py` joins them.
"""

import copy
import math
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.lines import Pieces, join_lines
from galewatch_lab.fleet.noise import BUSY_PERIOD_S, COARSE_CLOCK_MS, TEXT_SHARE, Level, Noise
from galewatch_lab.fleet.script import Mark, Script
from galewatch_lab.fleet.series import Signal
from galewatch_lab.fleet.workload import Floats, Ints

_VALUES = {  # The values of each `Level`, as whole numbers, and how many digits follow the point.
    Signal.HW_ERRORS: (range(1), range(1, 11), range(11, 400), 0),
    Signal.QUOTA_USED: (range(50, 950), range(1_000, 1_501), range(1_550, 4_000), 3),
    Signal.ERROR_RATE: (range(150), range(200, 501), range(600, 6_000), 4),
    Signal.LATENCY_MS: (range(150, 2_800), range(3_000, 5_001), range(5_200, 30_000), 1),
}
_PALETTES = [
    [f"{value / 10**digits:.{digits}f}" for value in values]
    for *levels, digits in _VALUES.values()
    for values in levels
] + [[""]]
"""Palette `len(Level) * signal + level` has that signal's values. The last is for marks."""
_VALUE_TEXTS = [value for palette in _PALETTES for value in palette]
_MESSAGES = [
    "upstream timed out after {} ms",
    "connection reset by peer, request {}",
    "HTTP 503 from backend pool {}",
    "I/O error on device sdb, sector {}",
    "deadline exceeded in call {}",
]
_ENDINGS = Pieces(
    [f"{value}}}\n" for value in _VALUE_TEXTS]
    + [f'{value},"text":"retrying"}}\n' for value in _VALUE_TEXTS]
    + [
        f'{value},"text":"{_MESSAGES[number % len(_MESSAGES)].format(number)}"}}\n'
        for number, value in enumerate(_VALUE_TEXTS)
    ]
)
"""The ends of lines: every value alone, then with a remark, and then with an error's message of its own."""
_REMARK, _MESSAGE = 1, 2
_NUMBERS = np.array([float(value or "nan") for value in _VALUE_TEXTS] * 3)
_DISTINCT = 8
"""So many samples of a series in a row differ in value, so that one under a repeated timestamp is no copy."""
_PALETTE_SIZE = np.array([len(palette) for palette in _PALETTES])
_PALETTE_START = _PALETTE_SIZE.cumsum() - _PALETTE_SIZE
_FORMS = {
    Signal.HW_ERRORS: ',"host":"{}","signal":"hw_errors","value":',
    Signal.QUOTA_USED: ',"tenant":"{}","signal":"quota_used","value":',
    Signal.ERROR_RATE: ',"service":"{}","host":"{}",{}"signal":"error_rate","value":',
    Signal.LATENCY_MS: ',"service":"{}","host":"{}",{}"signal":"latency_ms","value":',
}
_ONCE = 1e12
"""The period of a mark, which is rendered as a series that sends one sample."""
MAKE_BEATS_MIN = 0.3
"""Making a few events costs nearly as much as making thousands. A rollback is known further ahead."""
_GOLDEN_RATIO = 0.618

Taken = tuple[Ints, Ints, Floats]
"""The row, ending and beat of each event."""


class _Spans:
    """Spans of samples for each row, which may overlap. A sample is known as `row << 32 | number`."""

    def __init__(self, by_row: list[list[range]]) -> None:
        edges = [
            (row << 32 | each.start, row << 32 | each.stop) for row, own in enumerate(by_row) for each in own
        ]
        self._starts, self._stops = np.sort(np.array(edges, np.int64).reshape(-1, 2), axis=0).T.copy()
        self.rows = self._starts >> 32

    def hold(self, samples: Ints) -> NDArray[np.bool_]:
        return np.asarray(
            self._starts.searchsorted(samples, "right") > self._stops.searchsorted(samples, "right")
        )


class Feed:
    """The events of some subjects, in the order in which they happen. The same calls give the same bytes."""

    def __init__(
        self,
        script: Script,
        subjects: NDArray[np.bool_],
        seed: int,
        churn: Churn | None = None,
        text: bool = True,
    ) -> None:
        """Its rows are the script's own series, then the churn's stints, then the marks.

        Without `text`, no sample has any, as `columns` needs.
        """
        series, pace = script.series, script.series.pace
        mine = np.flatnonzero(subjects[series.subject])
        stints = [churn.stints[at] for at in np.flatnonzero(subjects[churn.stint_owners])] if churn else []
        marks = [mark for mark in script.marks if subjects[mark.subject]]
        self.events_per_beat = float((1 / series.period[mine]).sum())
        self._random = np.random.default_rng([script.workload.seed, 2, seed])
        self._period = np.concatenate([series.period[mine], [s.period for s in stints], [_ONCE] * len(marks)])
        self._phase = np.concatenate(
            [series.phase[mine], [s.phase for s in stints], pace.beats([m.time_s for m in marks])]
        )
        signals = [stint.signal for stint in stints] + [len(Signal)] * len(marks)
        signal = np.concatenate([series.signal[mine], np.array(signals, np.int64)])
        self._palette, self._is_sample = len(Level) * signal, signal < len(Signal)
        self._noise, self._text_share = Noise(script.workload.spikes), TEXT_SHARE * text
        self._has_messages = script.workload.bad_text and text
        self._keys = self._random.integers(0, 2**64, len(signal), np.uint64)
        is_busy = (signal >= Signal.ERROR_RATE) & (self._period <= BUSY_PERIOD_S)
        self._clock_ms = np.where(is_busy, COARSE_CLOCK_MS, 1)

        moved_at = churn.moved_at if churn else {}
        starts_s = [0.0] * len(mine) + [stint.start_s for stint in stints] + [0.0] * len(marks)
        ends_s = [moved_at.get(number, math.inf) for number in mine.tolist()]
        ends_s += [stint.end_s for stint in stints] + [math.inf] * len(marks)
        self._sent = self._samples_before(pace.beats(starts_s), slice(None)).clip(0)
        self._is_dormant = np.isinf(starts_s)
        """The rows of the instances that a rollback would bring."""
        self._end_beat = np.where(np.isinf(ends_s), math.inf, pace.beats(ends_s))
        self._next_beat = np.where(self._is_dormant, math.inf, self._phase + self._sent * self._period)
        self._made_beat = 0.0
        self._make_beats = MAKE_BEATS_MIN * (seed * _GOLDEN_RATIO % 1)
        """The first step is shorter, so that a process's feeds do not all make events in the same tick."""
        self._made: Taken = np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0)
        """The events before that beat which have not been taken."""
        owners = [stint.owner if stint.subject == script.fleet.names[stint.owner] else -1 for stint in stints]
        self._subject = np.array(
            [*series.subject[mine], *owners, *(mark.subject for mark in marks)], np.int64
        )

        names, failing = script.fleet.names, churn.failing_hosts if churn else set()
        self.stirs = script.stirring[self._subject] & (self._subject >= 0)
        """Whether each row is about a subject that has an incident at some time."""
        self.stirring = [names[subject] for subject in np.flatnonzero(subjects & script.stirring).tolist()]
        """The ids of those subjects."""
        for row, stint in enumerate(stints, len(mine)):
            if stint.subject in failing:
                self.stirs[row] = True
                self.stirring.append(stint.subject)

        self._texts = Pieces(
            _series_texts(script, mine)
            + [_opening(stint.signal, stint.subject, stint.host, stint.instance) for stint in stints]
            + [_mark_text(script, mark) for mark in marks]
        )

        likes, outages = mine.tolist() + [stint.like for stint in stints], script.outages
        own = [script.bad.get(number, []) for number in mine.tolist()] + [stint.bad for stint in stints]
        bad = [spans + outages.bad.get(like, []) for spans, like in zip(own, likes, strict=True)]
        self._bad, self._weak = _Spans(bad), _Spans([outages.weak.get(like, []) for like in likes])
        self._scripted = np.zeros(len(signal), np.bool_)
        self._scripted[self._bad.rows] = self._scripted[self._weak.rows] = True

    def fork(self) -> Self:
        """A feed that goes on from here by itself."""
        fork = copy.copy(self)
        fork._random = copy.deepcopy(self._random)
        fork._sent, fork._end_beat, fork._next_beat = map(
            np.copy, (self._sent, self._end_beat, self._next_beat)
        )
        return fork

    def _samples_before(self, beats: Floats, rows: Ints | slice) -> Ints:
        return np.asarray(np.ceil((beats - self._phase[rows]) / self._period[rows]), np.int64)

    def roll_back(self, service: int, end_beat: float, start_beat: float) -> None:
        """Its series and deploys end at the one beat, and its restored instances start at the other."""
        rows = np.flatnonzero(self._subject == service)
        old, new = rows[~self._is_dormant[rows]], rows[self._is_dormant[rows]]
        self._end_beat[old] = self._end_beat[old].clip(max=end_beat)
        self._sent[new] = self._samples_before(np.full(len(new), max(start_beat, self._made_beat)), new)
        self._next_beat[new] = self._phase[new] + self._sent[new] * self._period[new]

    def take(self, until_beat: float) -> Taken:
        """The events before that beat which were not yet taken."""
        rows, endings, beats = self._made
        if until_beat > self._made_beat:
            more = self._make(max(until_beat, self._made_beat + self._make_beats))
            self._make_beats = MAKE_BEATS_MIN
            rows, endings = np.concatenate([rows, more[0]]), np.concatenate([endings, more[1]])
            beats = np.concatenate([beats, more[2]])
        count = beats.searchsorted(until_beat)
        self._made = rows[count:], endings[count:], beats[count:]
        return rows[:count], endings[:count], beats[:count]

    def _make(self, until_beat: float) -> Taken:
        due, self._made_beat = np.flatnonzero(self._next_beat < until_beat), until_beat
        period, phase = self._period[due], self._phase[due]
        end = self._end_beat[due]
        sent = np.maximum(self._samples_before(np.minimum(until_beat, end), due), self._sent[due])
        counts = sent - self._sent[due]
        self._sent[due] = sent
        self._next_beat[due] = np.where(end <= until_beat, math.inf, phase + sent * period)

        samples = np.arange(counts.sum()) + np.repeat(sent - counts.cumsum(), counts)
        beats = np.repeat(phase, counts) + samples * np.repeat(period, counts)
        order = beats.argsort()
        rows = np.repeat(due, counts)[order]

        return rows, self._endings(rows, samples[order]), beats[order]

    def _endings(self, rows: Ints, samples: Ints) -> Ints:
        is_sample = self._is_sample[rows]
        levels = self._noise.levels(self._keys[rows], samples) * is_sample
        scripted = np.flatnonzero(self._scripted[rows])
        at = rows[scripted] << 32 | samples[scripted]
        before, bad, after = (self._bad.hold(at + step) for step in (-1, 0, 1))
        # A spike next to a scripted run would lengthen it, and so change the story.
        levels[scripted[(before | after) & (levels[scripted] == Level.BAD)]] = Level.HEALTHY
        weak = scripted[self._weak.hold(at)]
        levels[weak] = levels[weak].clip(Level.BETWEEN)
        levels[scripted[bad]] = Level.BAD

        palette = self._palette[rows] + levels
        size, (shade, text) = _PALETTE_SIZE[palette], self._random.random((len(rows), 2)).T
        value = (shade * (size // _DISTINCT)).astype(np.int64) * _DISTINCT + samples % _DISTINCT
        form = (is_sample & (text < self._text_share)) * _REMARK
        if self._has_messages:
            form[levels == Level.BAD] = _MESSAGE
        return np.asarray(_PALETTE_START[palette] + np.minimum(value, size - 1) + form * len(_VALUE_TEXTS))

    def _stamps_ms(self, rows: Ints, unix_times: Floats) -> Ints:
        exact = (unix_times * 1000).astype(np.int64)
        return np.asarray(exact - exact % self._clock_ms[rows])

    def render(self, rows: Ints, endings: Ints, unix_times: Floats) -> bytes:
        """Taken events as JSON Lines. `unix_times` must not fall."""
        if not len(rows):
            return b""
        return join_lines(self._stamps_ms(rows, unix_times), self._texts, rows, _ENDINGS, endings)

    def columns(self, rows: Ints, endings: Ints, unix_times: Floats) -> bytes:
        """The events that `render` gives, as rows, times and values, all doubles. Not for marks."""
        return np.stack([rows, self._stamps_ms(rows, unix_times) / 1000, _NUMBERS.take(endings)]).tobytes()

    def names(self) -> list[dict[str, str]]:
        """Each row's series, for a feed without marks."""
        texts = [b"{%s}" % text[1:].removesuffix(b',"value":') for text in self._texts.padded.tolist()]
        return msgspec.json.Decoder(dict[str, str]).decode_lines(b"\n".join(texts))


def _opening(signal: Signal, subject: str, host: str, instance: str) -> str:
    return _FORMS[signal].format(subject, host, f'"instance":"{instance}",' if instance else "")


def _series_texts(script: Script, numbers: Ints) -> list[str]:
    series, fleet = script.series, script.fleet
    columns = (
        column[numbers].tolist() for column in (series.signal, series.subject, series.host, series.place)
    )
    return [
        _opening(signal, fleet.names[subject], fleet.names[host], fleet.instance_id(subject, place))
        for signal, subject, host, place in zip(*columns, strict=True)
    ]


def _mark_text(script: Script, mark: Mark) -> str:
    form = {
        "deploy": ',"service":"{}","signal":"deploy","text":"v{}"',
        "burn_in": ',"host":"{}","signal":"burn_in","value":{}',
        "launch": ',"tenant":"{}","signal":"launch","value":{}',
    }[mark.signal]
    return form.format(script.fleet.names[mark.subject], mark.value)
