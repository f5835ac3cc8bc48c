"""Gives an action the names that its Kubernetes cluster knows, which lack the site's prefix."""

from collections.abc import Mapping
from dataclasses import replace

from galewatch.actuators.base import ActionInForce, Attempt
from galewatch.policy.sites.names import prefix_of


def in_own_names(attempt: Attempt) -> Attempt:
    prefix = prefix_of(attempt.site)
    return replace(
        attempt,
        target=attempt.target.removeprefix(prefix),
        params=_with_own_host(attempt.params, prefix),
        undone_params=_with_own_host(attempt.undone_params, prefix),
    )


def in_force_in_own_names(standing: ActionInForce) -> ActionInForce:
    prefix = prefix_of(standing.site)
    rolling_back = frozenset(service.removeprefix(prefix) for service in standing.rolling_back)
    return replace(standing, target=standing.target.removeprefix(prefix), rolling_back=rolling_back)


def _with_own_host(params: Mapping[str, object], prefix: str) -> Mapping[str, object]:
    host = params.get("host")
    return {**params, "host": host.removeprefix(prefix)} if isinstance(host, str) else params
