//! The timeouts of proxy leaders.

use std::time::Duration;

use crate::Context;

/// A proxy leader averages the load that it reports over at least this long.
pub(crate) fn least_load_interval(cx: &Context) -> Duration {
    cx.settings.patience
}

/// The limit on how long a proxy leader expects a round of voting to take.
pub(crate) fn longest_expected_round(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// A round of voting is tried again after four times its usual length, plus this.
pub(crate) fn voting_margin(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// A proxy leader's window is what the acceptors get through in this time, plus that of one round.
pub(crate) fn window_span(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// The limit on how long a proxy leader takes a round of voting to be when there is no queue.
pub(crate) fn longest_light_round(cx: &Context) -> Duration {
    cx.settings.patience * 50
}

/// The least delay of an acceptor whose link lags, if a vote waits so long for another's `disk`. That
/// wait varies between one sync and two, and a proxy leader is fit within three times the best delay.
pub(crate) fn lag_beside_disk(disk: Duration, cx: &Context) -> Duration {
    super::lag_penalty(cx) + disk.min(longest_light_round(cx)) * 6
}

/// A proxy leader remembers a quick round of voting for one or two of these periods.
pub(crate) fn light_round_period(cx: &Context) -> Duration {
    cx.settings.patience * 5
}

/// A round of voting that has lasted this long is tried again even if retries have used up their budget.
pub(crate) fn overdue_round(cx: &Context) -> Duration {
    cx.patience() * 5
}
