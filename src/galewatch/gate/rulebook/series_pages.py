"""The texts of the pages about one subject's series. Each names the input that would settle its doubt."""

LOST = (
    "A series of {signal} on {subject} stopped reporting while it was firing, or is a site's. If its exporter"
    " has moved, send `up`, or set `follow_exporters: always`. If it lay under a query's sum, look for a"
    " target with `up == 0`, and mend or remove that. If the series is gone for good, or the sum is well and"
    " has no `up` to show it, retract the fault"
)
CROWDED = (
    "Bad samples of {signal} on {subject} can make no run, so they lead to no action: a label keeps"
    " changing, or it has too many series. Drop that label. Or they are totals that may or may not have"
    " been reset. If they keep falling, set `scrape_interval_s`. If their start times keep changing, send"
    " deltas"
)
OUTLIVED = (
    "An action on {subject} is held back only by a series of {signal} that is silent or in doubt. If that"
    " fact is over, say so under the same labels, or retract it. Send `up` to show that its exporter answers"
    " or has moved"
)
BEHIND = (
    "{signal} on {subject} has read bad, but its sender is still catching up with a backlog, so newer samples"
    " may say otherwise. Nothing is done or undone until they come as promptly as they used to. Prometheus's"
    " `sample_age_limit` shortens such a wait"
)
UNHEARD = (
    "{subject} has sent no {signal} since an edit changed that signal, so its silence leads to no action."
    " It may be dead, or may not send the new series. If it is left out on purpose, this page ends in a day"
)
HELD_UP = (
    "{subject} has sent no {signal} in time, but Galewatch is refusing or delaying requests with its sender's"
    " token, or the gateway that took them is out of touch. So its silence leads to no action until they get"
    " in. Give heartbeats a token of their own, and several machines to send to. If it is dead, act by hand"
)
UNDO_IN_DOUBT = (
    "The {kind} of {subject} waits, because its series come from two clusters. Name this one, as in"
    " `galewatch settings set match cluster=prod`. If this one has nothing more to send, run"
    " `galewatch act {kind} {subject}`"
)
TWO_CLUSTERS = (
    "The series of {subject} come from two clusters, so no action is taken on it. Name this one, as in"
    " `galewatch settings set match cluster=prod`, and retract any fault or deploy that the other has sent"
)
