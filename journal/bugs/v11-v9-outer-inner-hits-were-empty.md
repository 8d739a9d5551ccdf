# V9: with two nested levels, the outer inner hits were empty

An independent test of vectors found this for variants with pictures. The nearest picture's number was looked for among the variants.

From cluster version 11, each list takes the one of its own objects that holds the nearest vector. It costs nothing. The test is `inner_hits_lead_down_to_the_nearest_object`.
