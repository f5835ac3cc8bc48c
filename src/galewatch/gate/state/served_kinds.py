"""Whether the actuators can do the policy's kinds.

The commons checks each order that changes either, since two that race would both pass at their gateways.
"""

from collections.abc import Callable, Iterable

from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.errors import InvalidInput
from galewatch.gate.records import SettingName
from galewatch.gate.state.sites import Site
from galewatch.policy.schema import Policy
from galewatch.policy.verbs import verb_problem


def check_kinds(setting: Callable[[SettingName], str | None], policy: Policy) -> None:
    """An action that its actuator cannot do would otherwise come to light only in an incident."""
    named = policy.named_actuators()
    for kind, action in policy.actions.items():
        name = named.get(kind, "actuator")
        if kubeconfig_in(setting(name) or "") and (problem := verb_problem(kind, action)):
            raise InvalidInput(f"the {name} {problem}")


def check_site_kinds(named_sites: Iterable[Site], policy: Policy) -> None:
    """As `check_kinds`, for the kinds that go to the sites' own actuators."""
    for site in [site for site in named_sites if kubeconfig_in(site.actuator or "")][:1]:
        try:
            check_kinds({"actuator": site.actuator}.get, policy)
        except InvalidInput as error:
            raise InvalidInput(f"{site.setting}: {error}") from None
