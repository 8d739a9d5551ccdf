//! Whether a run met what it set out to meet. One that did not has broken nothing, but proves nothing either.

use super::Report;
use crate::clients::is_huge;
use crate::history::{Call, Event, History, Layout, Time};
use crate::op::{Op, Read};

pub fn check(history: &History, report: &mut Report) {
    let extras = history.extras();
    let layouts = history.events.iter().filter_map(|e| if let Event::Layout(layout) = e { Some(layout) } else { None });
    let layouts = Vec::from_iter(layouts);
    let layout = |time: Time| layouts[..layouts.partition_point(|layout| layout.at <= time)].last().copied();
    let faults = Vec::from_iter(history.faults());
    let known = history.faults_known();
    let in_fault = |time| !known || faults.iter().any(|f| (f.began..f.ended).contains(&time));
    let calls = Vec::from_iter(history.calls().map(|(_, call)| call).filter(|call| in_fault(call.sent)));
    let count = |wanted: &dyn Fn(&Call) -> bool| calls.iter().filter(|call| wanted(call)).count();
    let reads = |wanted: &dyn Fn(&Call, &Layout) -> bool| {
        let answered = |call: &Call| matches!(call.op, Op::Read { .. }) && call.status() == Some(200);
        count(&|call| answered(call) && layout(call.sent).is_some_and(|layout| wanted(call, layout)))
    };

    if extras.catalogue > 0 {
        let splits = |pair: &&[&Layout]| pair[1].split_tags.iter().any(|tag| !pair[0].split_tags.contains(tag));
        report.reach("new splits", layouts.windows(2).filter(splits).filter(|pair| in_fault(pair[1].at)).count());
        report.reach("filters on split tags", reads(&|call, layout| names_split_tag(call, "filter", layout)));
        report.reach("exclusions of split tags", reads(&|call, layout| names_split_tag(call, "must_not", layout)));
        let pinned = |call: &Call, layout: &Layout| call.op.pin().is_some() && names_split_tag(call, "filter", layout);
        report.reach("pinned filters on split tags", reads(&pinned));
    }
    if extras.moves {
        report.reach("reads while replicas move", reads(&|_, layout| layout.moves > 0));
        report.reach("pinned reads while replicas move", reads(&|call, at| at.moves > 0 && call.op.pin().is_some()));
    }
    if extras.overload {
        report.reach("writes with a 429", count(&|c| matches!(c.op, Op::Write(_)) && c.status() == Some(429)));
        report.reach("reads with a 429", count(&|c| matches!(c.op, Op::Read { .. }) && c.status() == Some(429)));
    }
    if extras.bulks {
        report.reach("huge bulks acknowledged", count(&|call| is_huge(&call.op) && call.decided()));
        report.reach("huge bulks not acknowledged", count(&|call| is_huge(&call.op) && !call.decided()));
    }
    if extras.tls {
        report.reach("writes with a 401", count(&|call| call.status() == Some(401)));
    }
}

fn names_split_tag(call: &Call, occur: &str, layout: &Layout) -> bool {
    let Op::Read { index, read: Read::Search(search), .. } = &call.op else { return false };
    let tags = super::elements(&search["query"]["bool"][occur]).iter().filter_map(|c| c["term"]["tags"].as_str());
    tags.into_iter().any(|tag| layout.split_tags.iter().any(|split| (&split.0, &*split.1) == (index, tag)))
}
