# A test damaged files under running nodes

A model saw `test_an_object_with_no_whole_copy_fails_a_read_and_shows_until_it_is_deleted` fail once, under load: the read raised nothing. Eleven repeats passed.

The test flips a bit in three files in turn. Probably a node mended one meanwhile, from the next or from a copy that was still on its way. That was not reproduced.

The nodes are now down while the files are damaged. The assertions are the same. Cost: none to the product.
