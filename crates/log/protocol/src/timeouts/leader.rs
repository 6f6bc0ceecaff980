//! The timeouts of leadership and elections.

use std::time::Duration;

use gridlog_flow::Backoff;

use crate::Context;
use crate::peers::Delay;

/// How long a probe that has a quorum still waits for the other acceptors.
pub(crate) fn probe_settling(cx: &Context) -> Duration {
    cx.patience() / 20
}

/// How long a standby keeps out of elections after a change of membership.
pub(crate) fn hold_off_after_change(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// How often the leader moves the point to which the log is trimmed.
pub(crate) fn trim_period(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// An idle leader fills a slot this often, which keeps log time moving.
pub(crate) fn tick_period(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// The leader's unit for waiting on a slot or a campaign. It grows with the `strikes` that it has had.
pub(crate) fn leader_step(strikes: u32, cx: &Context) -> Duration {
    cx.patience() * (1 + strikes.min(10))
}

/// The longest that the leader waits for a value which its proxy leader is still sending.
pub(crate) fn longest_transit(cx: &Context) -> Duration {
    cx.settings.patience * 600
}

/// A log that has stood still for this long has waited for as long as a leader usually does.
pub(crate) fn long_pause(cx: &Context) -> Duration {
    cx.patience() * 4
}

/// Once the log has moved for this long with no [`long_pause`], the last new ballot has helped.
pub(crate) fn steady_progress(cx: &Context) -> Duration {
    cx.patience() * 20
}

/// How much longer a proxy leader may be silent, once new ballots have not helped values to cross.
pub(crate) fn silence_in_transit(cx: &Context) -> Backoff {
    Backoff { first: cx.patience() * 5, longest: cx.patience() * 20 }
}

/// How much longer than usual a leader or a proxy leader may be silent, if a vote waits so long for the
/// `disks`. A new ballot takes at least twice that wait, and is begun anew at each silence. So on slow
/// disks, stalls that are far shorter than an election would keep any from finishing.
pub(crate) fn stall_grace(disks: Duration, cx: &Context) -> Duration {
    (disks.min(super::longest_light_round(cx)) / 2).saturating_sub(cx.patience())
}

/// A proxy leader that lags the others gets slots after all, once it alone has asked for this long.
/// One whose window is full asks again only after a round of `voting`, which may wait for two syncs.
pub(crate) fn last_resort_wait(voting: Delay, cx: &Context) -> Duration {
    cx.patience() * 10 + voting.at_most(super::longest_light_round(cx)) * 2
}

/// A leader takes no new ballot for a recovering acceptor until it has led for this long.
pub(crate) fn term_settling(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// How long a node keeps out of elections after it has been deposed or has given up the lead.
pub(crate) fn hold_off_after_losing(cx: &Context) -> Duration {
    cx.patience()
}

/// The same after it has invited a standby to take over.
pub(crate) fn hold_off_after_handover(cx: &Context) -> Duration {
    cx.patience() * 5
}

/// The same after a campaign that the acceptors stopped answering.
pub(crate) fn hold_off_after_silent_campaign(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// The same after a probe has shown that another node leads or is campaigning.
pub(crate) fn hold_off_for_rival(cx: &Context) -> Duration {
    cx.patience() / 5
}

/// The same after several of its terms have left holes, so that another node has a turn.
pub(crate) fn hold_off_after_holes(cx: &Context) -> Duration {
    cx.patience() * 3
}

/// How long a probe waits for a quorum, before any doubling.
pub(crate) fn probe_wait(cx: &Context) -> Duration {
    cx.patience() * 3
}

/// Leader nodes that start together campaign in order of rank, this far apart.
pub(crate) fn startup_stagger(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// Standbys whose links to the leader have broken campaign in order of rank, this far apart.
pub(crate) fn failover_stagger(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// For how long after it last heard from the leader a standby still names it.
pub(crate) fn leader_memory(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// A standby is quicker if the leader's delay is over three times its own, plus this.
pub(crate) fn quicker_margin(cx: &Context) -> Duration {
    cx.patience() / 10
}

/// How long a standby must be quicker before it leads. This is not stretched, since the leader's
/// timeouts stretch with the very slowness that is in question.
pub(crate) fn quicker_standby_wait(cx: &Context) -> Duration {
    cx.settings.patience * 2
}

/// How long a standby must stall less than the leader before it leads.
pub(crate) fn calmer_standby_wait(cx: &Context) -> Duration {
    cx.patience() * 30
}

/// For how long a node that gave way still counts as being as slow as it was while it led. Leading may
/// itself be what slowed it, and two such nodes would otherwise take turns.
pub(crate) fn slow_leader_memory(cx: &Context) -> Duration {
    cx.settings.patience * 600
}

/// Meanwhile, if the lead has come back to that node, a standby must be better for this long.
pub(crate) fn second_lap_wait(cx: &Context) -> Duration {
    slow_leader_memory(cx) / 4
}

/// A leader whose stalls make it wait less than this on average is in no hurry to give way. One stall
/// alone, however long, stays below it.
pub(crate) fn stalling_leader_margin(cx: &Context) -> Duration {
    cx.settings.patience / 20
}

/// How long a message from a later epoch keeps a node out of the elections of its own.
pub(crate) fn abstention(cx: &Context) -> Duration {
    cx.settings.patience * 10
}

/// How often a recovering acceptor asks the leaders for a new ballot.
pub(crate) fn rejoin_request_period(cx: &Context) -> Duration {
    cx.patience()
}

/// For how long a proxy leader must reach fewer replicas than another before work is steered away from
/// it. Each proxy pings at its own moments, so they notice a replica's failure one after another.
pub(crate) fn reach_settling(cx: &Context) -> Duration {
    cx.patience() * 3
}

/// How many times more slots than usual a new leader recovers at once, if a vote waits so long for the
/// `disks`. The slots that an election finds in flight grow likewise, since ticks go on at their pace.
pub(crate) fn recovery_factor(disks: Duration, cx: &Context) -> usize {
    (disks.div_duration_f32(super::patience_with_disks(cx)) as usize).clamp(1, 32)
}
