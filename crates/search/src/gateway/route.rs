//! The groups that one trip visits, and what it asks of them.

use super::place::Place;
use super::plan::Plan;
use super::tally::Tally;
use crate::condition::{Condition, ListId};
use crate::score::Score;
use crate::step::{Counted, List, Task};
use epochal_model::GroupId;

/// Lists and columns up to this many are what [`Pace`](super::Pace)'s batch sizes allow for.
const USUAL_TESTS: usize = 8;

pub struct Route {
    pub task: Task,
    /// The places to visit, each with the lists to consult there. The first drives and the last harvests.
    pub stops: Vec<(Place, Vec<List>)>,
    /// How many times the usual work each candidate takes.
    pub effort: u32,
}

impl Route {
    /// Starts from one of the `rivals`, in the group `home`.
    pub fn new(plan: &Plan, home: GroupId, rivals: &[ListId], condition: Condition, score: Score) -> Route {
        let mut probed = lists_to_probe(&condition, &score);

        // In a group that is visited anyway, a keyword's postings are cheaper to consult than its column.
        let mut visited: Vec<GroupId> =
            probed.iter().filter_map(|&list| plan.list(list).place.whole()).chain([home]).collect();
        visited.sort_unstable();
        let condition = Condition::all(condition.clauses().iter().map(|clause| match clause.as_list() {
            Some(list) if plan.list(list).place.whole().is_some_and(|group| visited.binary_search(&group).is_ok()) => {
                Condition::In(list)
            }
            _ => clause.clone(),
        }));
        let required: Vec<ListId> = (condition.clauses().iter())
            .filter_map(|clause| if let Condition::In(list) = clause { Some(*list) } else { None })
            .collect();
        probed.extend(&required);
        probed.retain(|list| !rivals.contains(list));
        // Short required lists remove the most candidates, so they go first.
        probed.sort_by_cached_key(|&list| (!required.contains(&list), plan.length(list), list));
        probed.dedup();
        // A split word that is scored must be visited for its frequencies, but only by those who have it.
        let distant = probed.iter().filter(|list| required.contains(list)).map(|&list| plan.list(list));
        let marks = distant.filter(|list| list.place.whole().is_none()).filter_map(|list| list.mark);
        let condition =
            Condition::all([condition].into_iter().chain(marks.map(|it| Condition::marked(it, Vec::new()))));

        let terms: usize = probed.iter().map(|&list| plan.list(list).terms.len()).sum();
        let effort = terms.max(condition.size()).div_ceil(USUAL_TESTS).clamp(1, 32) as u32;
        Route { task: task(plan, condition, score), stops: stops(plan, home, rivals, &probed, &required), effort }
    }
}

pub fn task(plan: &Plan, condition: Condition, score: Score) -> Task {
    let search = plan.search;
    let counted = |aggregation| Counted::new(&plan.index.schema, aggregation, &plan.condition);
    let (depth, aggregations) = (Tally::depth(search), search.aggregations.iter().map(counted).collect());
    Task { condition, score, sort: search.sort.clone(), after: search.after.clone(), depth, aggregations }
}

pub fn lists_to_probe(condition: &Condition, score: &Score) -> Vec<ListId> {
    let mut lists = Vec::new();
    condition.probed_lists(&mut lists);
    score.probed_lists(&mut lists);
    lists
}

/// Visits the lists' groups in order, but ends at one that is sure to have the row of every match: the last that has
/// a required list, or failing that the driver's.
fn stops(
    plan: &Plan,
    home: GroupId,
    rivals: &[ListId],
    probed: &[ListId],
    required: &[ListId],
) -> Vec<(Place, Vec<List>)> {
    let mut stops = vec![(Place::Whole(home), rivals.iter().map(|&id| plan.list_to_send(id)).collect::<Vec<_>>())];
    for &id in probed {
        let (planned, list) = (plan.list(id), plan.list_to_send(id));
        match stops.iter_mut().find(|(place, _)| *place == planned.place) {
            Some((_, lists)) => lists.push(list),
            None => stops.push((planned.place.clone(), vec![list])),
        }
    }
    if stops.len() > 1 {
        let last = match stops.iter().rposition(|(_, lists)| required.contains(&lists[0].id)) {
            Some(sure) if sure > 0 => stops.remove(sure),
            _ => (Place::Whole(home), Vec::new()),
        };
        stops.push(last);
    }
    stops
}
