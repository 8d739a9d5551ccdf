# Crossing every shortcut with every feature

[Q1](../bugs/v8-q1-min-score-beside-a-category-lost-matches.md) and [Q2](../bugs/v8-q2-typos-in-two-texts-missed-documents.md) were shortcuts that forgot a feature. The random searches had both features and both shortcuts, but hardly ever together.
The test that came with their fixes counted eight shortcuts of the planner, and none of the groups'.

## What was done

`crates/search/src/shortcut.rs` lists 28 shortcuts, each with its condition, and the code says where it takes one. The conditions that depend on a search's parts take those apart by name, so a new part does not compile until it has been let in or left out.
Reading them found [one that the answer depended on](../bugs/v8-the-plan-decided-whether-a-script-failed.md). None had to go.

The test counts each pair of a shortcut and one of 16 features. In CI each shortcut must be taken ten times. From 500,000 searches on, each pair must have met, but for seven in which the feature rules the shortcut out.
A query runs under eight plans, with lengths that are unknown, true, wrong or zero, and each run counts as a search. The histories have split and marked terms, older epochs, and other similarities.

## What the counts showed

- No random search had ever had a script.
- None of 40,960 took a tally. That takes a list of several blocks in a segment, and a count that comes again. Every eighth history now has those.
- To count a shortcut is not to test it. The first version probed for rare words some 90 times, and missed Q2 when that was planted. It also takes two texts, typos and a required word that is thought to be empty.
  With more plain pages of two texts, Q2 is found at seed 8. That moved Q1 from seed 9 to seed 64, so run `planted/hunt` after any change to the generator.

Nested objects, points, features, `slop` and trees of aggregations are not among the features. They have tests of their own, and the comparison with OpenSearch.

## The long run

The seeds 10000 to 27999 gave 10,656,000 searches, in 18 runs, and no wrong answer. The first twelve had the first version of the generator.
Two of those failed the count, since no tally had met a `min_score`. A tally's key refuses one, so that pair is now among the seven.
