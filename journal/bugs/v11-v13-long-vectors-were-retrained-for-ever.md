# V13: long vectors were retrained for ever

An independent test of vectors found that on small nodes, 27,000 vectors of 1,536 dimensions never settled. A training with room for at most 32 cells made one region, which was due at once, and came out the same again.

One that has room for at most half of the cells that it wants now makes two regions, and each gets more cells in its turn. Such vectors are so moved once for each halving. The test is `trainings_that_have_room_for_few_cells_come_to_an_end`.
