# An adapter's name took weights out of the export

Ids: clients/11. State: fixed.

A model found it from outside: with `adapter_name="mlp"`, the export lacked every MLP's weights.

Any weight with the adapter's name in its path passed for the adapter's. The path is now followed through the modules, and PEFT's wrappers say which layer they wrap. PEFT's own `get_base_model_state_dict` takes only a `PeftModel`, so it would not serve `add_adapter`. A checkpoint of 0.6.0 is exported whole if it left out a wrapped layer. If it left out only others, transformers warns of them, and one more save mends it.

Of 21 other forms of PEFT that were then tried, the adaption prompt hid its attention's weights under other names. A wrapper that does not say what it wraps now means no configuration.

An adapter with no `task_type` also lacked its `auto_mapping`, which it now has as PEFT writes it.

Tests: `test_an_adapters_name_takes_nothing_out_of_the_base` and `test_an_adapter_with_no_task_is_described_as_peft_would` in `tests/pytorch/test_pretrained.py`.
