# V11: `fields` gave only the last nested vector

An independent test of vectors found this. Each vector took the place of the one before.

From cluster version 11, a hit has a list for each vector of its objects, and its own vector as before. The test is `fields_have_a_hits_own_vector_and_a_list_of_those_of_its_objects`.
