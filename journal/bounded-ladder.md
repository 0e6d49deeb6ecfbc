# The bounded coder as the ladder

**Problem.** A job with a budget summed at 16 bits, because the rotated rungs had harmed some models. The bounded coder has two forms
and a bound, where a setting had only bits, and 33 comparisons inferred a codec from those bits.

## How a setting names it

| option | why, or why not |
| --- | --- |
| a bound in place of bits | Every pin, recording, rival and stored timing is keyed by bits |
| only rates, with the bound following | Harm follows the bound, so a default must fix that. At one bound, models take 1.0 to 2.3 bits |
| **rungs named by bits, of which four fix the bound** | Taken. The form and bound are saved with the setting, so a later table changes no saved version |
