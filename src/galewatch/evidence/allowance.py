"""A ration of work by log time. Every gate spends it alike, however fast it runs."""

import msgspec


class Allowance(msgspec.Struct, array_like=True):
    per_s: float
    burst: int
    """So much may be done at once, after a quiet spell."""
    paid_at: float = 0.0
    """When the work taken so far will have been spread over enough time."""

    def take(self, wanted: int, time: float) -> int:
        """How many of so many may be done now."""
        paid_at = max(self.paid_at, time)
        if granted := max(0, min(wanted, int(self.burst - (paid_at - time) * self.per_s))):
            self.paid_at = paid_at + granted / self.per_s
        return granted

    def book(self, time: float, within_s: float) -> float:
        """How long one more must wait for its turn. Once all of `within_s` is booked, it begins again."""
        burst_s = self.burst / self.per_s
        self.paid_at = max(self.paid_at, time) + 1 / self.per_s
        if self.paid_at > time + burst_s + within_s:
            self.paid_at = time + burst_s
        return max(0.0, self.paid_at - burst_s - time)
