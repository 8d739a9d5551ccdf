# V8: inner hits showed a picture that the `knn` had not matched

An independent test of vectors found that every hit of a `should` had its nearest picture as an inner hit, whether or not it was a neighbour.

From cluster version 11, the `knn` is run among the page, as a named one is, and the other hits get an empty list. That costs one more `knn`. No result is kept between the two, since a `knn` depends only on the request and the epoch.
The test is `names_and_inner_hits_are_of_just_the_neighbours_wherever_their_filter_comes_from`.
