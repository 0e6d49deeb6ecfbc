# An array among the metrics failed every save

Ids: trainers/11. State: fixed.

A model found it, testing from outside. With a score by class in Hugging Face's `log_history`, every checkpoint of the cluster's raised, and all the work was lost. Such values were converted with `float`. An array is now saved as a list, and anything else as text.

Test: `test_an_array_among_the_metrics_is_saved`.
