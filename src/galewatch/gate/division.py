"""How targets, and the shards' news of them, are divided among deciders."""

from msgspec.structs import replace

from galewatch.gate.news import News, SilenceNews
from galewatch.gate.transport import owner_of
from galewatch.policy.partitions import decider_partition

_BY_NEED = "statuses", "dismissals", "polls", "tallies", "departures", "healthy_departures"


def decider_of(target: str, deciders: int) -> int:
    """Returns which of so many deciders has the targets of this name."""
    return owner_of(decider_partition(target), deciders)


def news_for_commons(news: News) -> News:
    return replace(news, **{field: {} for field in _BY_NEED})


def news_for_deciders(news: News, deciders: int) -> list[News]:
    parts = [News(news.position, repeated=news.repeated) for _ in range(deciders)]
    for field in _BY_NEED:
        if deciders == 1:
            setattr(parts[0], field, getattr(news, field))
        else:
            tables = [getattr(part, field) for part in parts]
            for need, value in getattr(news, field).items():
                tables[decider_of(need.target, deciders)][need] = value
    for number, part in enumerate(parts) if news.silence else ():
        lost = news.silence.while_firing if news.silence else []
        part.silence = SilenceNews(
            {}, [loss for loss in lost if decider_of(loss.subject, deciders) == number], [], []
        )
    return parts
