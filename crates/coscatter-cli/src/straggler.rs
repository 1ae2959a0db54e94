//! The host that finished last, in the words that the benchmark and the report share.

use crate::units::seconds;
use coscatter::observe::{Busy, Limit, Straggler};

/// What follows the host's name.
pub fn verdict(it: &Straggler) -> String {
    let (what, late) = (if it.receiving { "took in" } else { "sent" }, seconds(it.late_seconds));
    format!("{what} its last entries {late} after the median host, {}", limit(it.limit))
}

pub fn limit(limit: Limit) -> &'static str {
    match limit {
        Limit::Cores => "held by its cores",
        Limit::Link => "held by its link",
        Limit::Neither => "held by neither its cores nor its link",
    }
}

pub fn evidence(it: &Straggler) -> String {
    let percent = |busy: Busy| [busy.working, busy.link_full].map(|part| (100.0 * part).round());
    let ([working, full], [usual_working, usual_full]) = (percent(it.busy), percent(it.median_busy));
    format!(
        "work for its cores {working}% of the time and a full link {full}%; the median host {usual_working}% and {usual_full}%"
    )
}
