//! Deals a machine's cores out among its nodes' workers.

/// The cores of the node at some place, unless the nodes have more workers than there are cores, or it is alone.
///
/// The spare cores lie between the nodes' own. Clusters that share a machine have different `turn`s, so that the same node of each
/// is seldom on the same cores.
pub fn of_node(place: usize, workers: &[usize], cores: &[usize], turn: usize) -> Option<Vec<usize>> {
    let spare = cores.len().checked_sub(workers.iter().sum()).filter(|_| workers.len() > 1)?;
    let before = (0..workers.len()).cycle().skip(turn % workers.len()).take_while(|&other| other != place);
    let (nodes, taken) = before.fold((0, 0), |(nodes, taken), other| (nodes + 1, taken + workers[other]));
    Some(cores[taken + spare * nodes / workers.len()..][..workers[place]].to_vec())
}

#[test]
fn no_two_workers_share_a_core_and_none_is_pinned_where_some_would() {
    let cores = Vec::from_iter(100..132);
    for (workers, turn) in [(vec![2; 12], 0), (vec![10; 3], 7), (vec![3, 1, 20, 8], 2)] {
        let each = (0..workers.len()).map(|place| of_node(place, &workers, &cores, turn).unwrap());
        assert_eq!(Vec::from_iter(each.clone().map(|own| own.len())), workers);
        assert_eq!(std::collections::BTreeSet::from_iter(each.flatten()).len(), workers.iter().sum::<usize>());
    }
    assert_eq!(of_node(11, &[2; 12], &cores, 0), Some(vec![129, 130]));
    assert_eq!([of_node(0, &[3; 12], &cores, 0), of_node(0, &[8], &cores, 0)], [None, None]);
}
