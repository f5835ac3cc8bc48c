"""The figures as a table for people, and as one line for scripts."""

from rich.table import Table

from galewatch_lab.bench.figures import Figures, Spread, Unchecked
from galewatch_lab.bench.usage import Peak


def table(figures: Figures) -> Table:
    decided, ingested, cost = figures.decided, figures.ingested, figures.cost
    rows = [
        ("Time to decision", _spread(decided.time)),
        *([("  at peak", _spread(decided.time_at_peak))] if figures.plan.workload.bursts else []),
        *([("  from knowable", _spread(decided.time_from_knowable))] if figures.causes else []),
        ("  on fast series", _spread(decided.time_on_fast_series)),
        *([("  on new hosts", _spread(decided.time_on_new_hosts))] if figures.change_ack else []),
        *((f"  {kind}", _spread(times)) for kind, times in decided.time_by_kind.items()),
        (
            "Required actions",
            f"{decided.required:,}: {decided.missed:,} missed or escalated, "
            f"{_number(decided.late_share, '.2%')} later than 15 s",
        ),
        *((f"  by the reasoner's {cause}", f"{count:,}") for cause, count in decided.excused.items()),
        *(("  missed", miss) for miss in decided.first_missed),
        (
            "Wrong actions",
            f"{_number(decided.wrong_share, '.2%')}: {decided.wrong} of {decided.look_alikes} look-alikes",
        ),
        (
            "Fleet's own script",
            f"{decided.scripted_and_right:,} of {decided.scripted:,} actions found right, "
            f"{decided.unscripted:,} taken against it",
        ),
        *((f"  {story}", f"{count:,}") for story, count in decided.unscripted_by_story.items()),
        ("Reasoner calls", f"{_number(figures.reasoner_calls_per_required, '.1f')} for each required action"),
        ("Age of prefix", _spread(decided.prefix_age, "ms")),
        ("Acknowledged", f"{ingested.events_per_s:,.0f} events/s"),
        ("  time", _spread(ingested.ack, "ms")),
        ("  longest gap", f"{ingested.longest_gap_s:.2f} s"),
        ("  generator's lateness", _spread(ingested.generator_lateness, "ms")),
        *([("Changes acknowledged", _spread(figures.change_ack, "ms"))] if figures.change_ack else []),
        ("Leader changes", str(figures.leader_changes)),
        ("Ready", f"{_number(figures.ready_share, '.1%')} of status answers"),
    ]
    if (causes := figures.causes) is not None:
        unnamed, noisy = causes.pages.count(0), sum(count > 3 for count in causes.pages)
        rows += [
            ("Innocent deploys", f"{causes.wronged.total():,} of {causes.innocent.total():,} rolled back"),
            ("Guilty deploys", f"{causes.missed.total():,} of {causes.guilty.total():,} missed"),
            (
                "Rollbacks",
                f"{causes.rollbacks:,}: {causes.wrong_rollbacks:,} of a deploy that was not to blame",
            ),
            ("Outages", f"{len(causes.pages)}: {unnamed} named by no page, {noisy} by over three"),
        ]
    if cost is not None:
        rows += [
            ("Events a CPU-second", f"{cost.events_per_cpu_s:,.0f}"),
            ("  cores", f"{cost.cores:.2f}"),
            (
                "Busiest thread",
                f"{cost.busiest_thread_share:.0%} of its core over 10 s ({cost.busiest_thread})",
            ),
            ("Gauge", f"{_number(cost.gauge_s and cost.gauge_s * 1000, '.0f')} ms"),
            ("Peak memory", f"{cost.peak_rss_bytes / 1e6:,.0f} MB a machine"),
            ("Disk", f"{_number(cost.disk_bytes_per_event, '.1f')} bytes an event"),
        ]
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold", no_wrap=True)
    for row in rows:
        grid.add_row(*row)
    return grid


def processes(figures: Figures | Unchecked) -> list[str]:
    """A line for each kind of process, under a heading. Short, so that the end of a log holds them all."""
    kinds: list[tuple[str, float, Peak]] = []
    if cost := figures.cost:
        kinds += [
            (role, cpu_s, cost.peaks.get(role, Peak())) for role, cpu_s in cost.cpu_s_by_process.items()
        ]
        kinds.sort(key=lambda kind: -kind[1])
    if harness := figures.harness:
        kinds += [(f"({role})", cpu_s, harness.peaks[role]) for role, cpu_s in harness.cpu_s.items()]
    return ["process    count  cores  at peak  busiest thread  waiting  largest MB"] * bool(kinds) + [
        f"{role:<10}{peak.processes:>6}{cpu_s / figures.plan.workload.duration_s:>7.2f}{peak.cores:>9.2f}"
        f"{peak.thread_share:>16.2f}{peak.waiting_share:>9.2f}{peak.rss_bytes / 1e6:>12.0f}"
        for role, cpu_s, peak in kinds
    ]


def summary_line(figures: Figures) -> str:
    """`name=value` pairs. Names are only ever added, so that a pattern keeps matching later versions."""
    decided, ingested, cost = figures.decided, figures.ingested, figures.cost
    pairs = {
        "scenario": figures.plan.scenario,
        "promises": "BROKEN" if figures.broken else "kept",
        "required": decided.required,
        "missed": decided.missed,
        "wrong": f"{decided.wrong}/{decided.look_alikes}",
        "ttd_p50_s": _number(decided.time.p50 if decided.time else None, ".3f"),
        "ttd_p99_s": _number(decided.time.p99 if decided.time else None, ".3f"),
        "peak_p99_s": _number(decided.time_at_peak.p99 if decided.time_at_peak else None, ".3f"),
        "fast_p99_s": _number(
            decided.time_on_fast_series.p99 if decided.time_on_fast_series else None, ".3f"
        ),
        "calls_per_action": _number(figures.reasoner_calls_per_required, ".2f"),
        "ack_p99_ms": _p99_ms(ingested.ack),
        "gap_s": _number(ingested.longest_gap_s, ".2f"),
        "events_per_s": _number(ingested.events_per_s, ".0f"),
        "ready": _number(figures.ready_share, ".3f"),
        "events_per_cpu_s": _number(cost.events_per_cpu_s if cost else None, ".0f"),
        "rss_mb": _number(cost.peak_rss_bytes / 1e6 if cost else None, ".0f"),
        "leader_changes": figures.leader_changes,
        "change_ack_p99_ms": _p99_ms(figures.change_ack),
        "late": _number(decided.late_share, ".4f"),
        "unscripted": decided.unscripted,
        "cores": _number(cost.cores if cost else None, ".2f"),
        "busiest_thread": _number(cost.busiest_thread_share if cost else None, ".2f"),
        "gauge_ms": _number(cost.gauge_s * 1000 if cost and cost.gauge_s else None, ".0f"),
    }
    rollbacks = decided.time_by_kind.get("rollback_deploy")
    pairs |= {
        "excused": sum(decided.excused.values()),
        "required_at_peak": decided.time_at_peak.count if decided.time_at_peak else 0,
        "rollback_p50_s": _number(rollbacks.p50 if rollbacks else None, ".3f"),
        "cpu_s_per_m": _number(1e6 / cost.events_per_cpu_s if cost and ingested.events else None, ".1f"),
        "load_late_p99_ms": _p99_ms(ingested.generator_lateness),
        "change_late_p99_ms": _p99_ms(figures.change_lateness),
        "watcher_late_p99_ms": _p99_ms(figures.watcher_lateness),
        "zone_rss_mb": _number(cost.zone_rss_bytes / 1e6 if cost else None, ".0f"),
        "start_up_s": _number(figures.start_up_s, ".1f"),
        "load_average": _number(cost.load_average if cost else None, ".0f"),
    }
    if (causes := figures.causes) is not None:
        knowable = decided.time_from_knowable
        pairs["knowable_p99_s"] = _number(knowable.p99 if knowable else None, ".3f")
        pairs["innocents_rolled_back"] = f"{causes.wronged.total()}/{causes.innocent.total()}"
        pairs["guilty_missed"] = f"{causes.missed.total()}/{causes.guilty.total()}"
    if figures.broken:
        pairs["broken"] = ",".join(f"{check}:{count}" for check, count in sorted(figures.broken.items()))
    return " ".join(f"{name}={value}" for name, value in pairs.items())


def unchecked_line(figures: Unchecked) -> str:
    """These figures need no verdict, so a large run can show them minutes before the rest.

    Times by the script have names of their own, so that nobody takes them for the checker's.
    """
    ingested, time, at_peak = figures.ingested, figures.time, figures.time_at_peak
    pairs = {
        "scenario": figures.plan.scenario,
        "promises": "UNCHECKED",
        "script_calls_for": figures.scripted,
        "script_taken": time.count if time else 0,
        "unscripted": figures.unscripted,
        "script_p50_s": _number(time.p50 if time else None, ".3f"),
        "script_p99_s": _number(time.p99 if time else None, ".3f"),
        "script_peak_p99_s": _number(at_peak.p99 if at_peak else None, ".3f"),
        "ack_p50_ms": _number(ingested.ack.p50 * 1000 if ingested.ack else None, ".1f"),
        "ack_p99_ms": _p99_ms(ingested.ack),
        "gap_s": _number(ingested.longest_gap_s, ".2f"),
        "events_per_s": _number(ingested.events_per_s, ".0f"),
        "load_late_p99_ms": _p99_ms(ingested.generator_lateness),
        "cores": _number(figures.cost.cores if figures.cost else None, ".2f"),
    }
    return " ".join(f"{name}={value}" for name, value in pairs.items())


def _spread(spread: Spread | None, unit: str = "s") -> str:
    if spread is None:
        return "-"
    factor, form = (1000, ".1f") if unit == "ms" else (1, ".2f")
    p50, p99, most = (f"{value * factor:{form}} {unit}" for value in (spread.p50, spread.p99, spread.max))
    return f"p50 {p50}, p99 {p99}, max {most} (of {spread.count:,})"


def _p99_ms(spread: Spread | None) -> str:
    return _number(spread.p99 * 1000 if spread else None, ".1f")


def _number(value: float | None, form: str) -> str:
    return "-" if value is None else format(value, form)
