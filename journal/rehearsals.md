# Rehearsing streaming before a job takes it

## The problem

`tolerance=0.02` [left ordinary models 7 to 23% high](bugs/a-tolerance-streamed-before-it-had-looked.md). Every cure of [the separate Adams](separate-adams.md#later-attempts) served one optimizer or one cause, and every check acted after the harm.
So we looked for a premise that a job can measure while it still sums.

All figures are real training with the pods emulated, in percent above exact training at the same seed. Each is one seed unless it says otherwise. Most recipes are small, and take 400 steps.

## What foretells the harm

We first set 18 recipes aside, among them all that had shown the bugs but `student`. The rule was chosen on 19 others, on two and four pods, and on 12 seen models of the corpus. Several of the 19 are close cousins of those set aside.

**The gap alone does not.** It is how far separate optimizers would move a matrix from where one would. `clicks` has 0.26 and ends 0.1 high, and two tables have 0.18 and end 8.0 high.
Streaming loses a share of the progress, which costs only as much as the loss still falls at the end.

| streamed from step 16 or 32 | gap | steepness at the end | harm | over their product |
| --- | --- | --- | --- | --- |
| two tables, two pods | 0.18 | 1.27 | 8.0 | 0.35 |
| a linear probe of 1,000 classes, two pods | 0.25 | 0.44 | 3.7 | 0.34 |
| the same, four pods | 0.5 | 0.44 | 7.9 | 0.36 |
| `resnet` | 0.13 | 0.48 | 2.5 | 0.40 |
| `clicks` | 0.26 | 0.06 | 0.1 | 0.06 |
| `student` | 0.03 | 0.38 | 2.3 | 2.0 |

So the estimate is 0.4 times the product. It is a ceiling more than a forecast: `ratings` and `two-towers` read high, and are not harmed.
`student`'s harm is the coder's, which no sample shows. **The least gap of 0.15 was fitted to it, so it is no judge of that.**

A job cannot see its last steepness. It takes the present one if its loss fell further before than lately, and otherwise 1.

## Three rounds of judging

Each round's failures changed the rule, so each was followed by new recipes. No constant was refitted.

| recipes that had shaped nothing | runs | over 2 | what was added |
| --- | --- | --- | --- |
| those 18, and 8 variants | 52 | two tables under Adagrad, 4.3; a long tail, 3.3 | two passes in a row; the way down from a hump is no fall |
| 16 | 32 | an L1 loss under NAdam, 3.0 and 6.4; a flat rate, 2.3 | the swing; no start in the last 64 steps |
| 14 | 28 | a Huber loss on four pods, 2.1 | |

In the last round 18 runs streamed, for 12 to 84% of their steps. `student` also passed the first rule, in its warm-up, and ended at 2.3. It fails the second pass.

- **The swing was a new cause.** Under NAdam or RMSprop, a smooth regression trains at the edge of stability, and each gradient takes back a third of the last. Streamed on four pods, three such recipes ended at 7, 9 and 11.
  With all pieces on time the first ended at 2.2, and at 8 bits at 1.0. So late pieces feed the swing.
- **So was the late start.** Momentum still has a sum's units for ten steps after a switch, so the match lengthens those. A run at a flat rate that ended 14 steps later was 1.2 to 2.3 high at five seeds. With no match, or 70 steps later, it was not high.

Live, a clipped classifier with rare, heavy positives then passed at one seed of three, streamed for 81 steps, and ended 5.3 high. So a rehearsal now also works out the pods' clips, against the limit that already ended streaming.

## The headline fleet (K4)

Its six models shaped nothing. These are at seeds 61 to 63 on two emulated pods, before that last addition.

| | steps streamed, of 500 | worst |
| --- | --- | --- |
| `ssm-audio`, `point-clouds`, `vae-strokes` | 434 to 466 | 0.4 |
| `ctc-speech` | 0, 0, 48 | 0 |
| `flow-policy`, `next-item` | 0 | 0 |

So half of its jobs now sum, though streaming cost those only about 1.

Live at 11200e21, at three new seeds, [the fleet](../docs/figures.md#the-headline-fleet) took about three times as long as under 0.5.0. Its worst job ended 1.2 high, and 0.5.0's 2.2.

## Not built

- **A match for each value.** It left 2 to 4 on rare classes, and does nothing for the coder or the swing.
- **Deleting the four earlier checks.** They also guard a job with only a target, which does not rehearse, and they watch between rehearsals.
- **A second try after going back.** Going back takes one pod's momentum, and short stays cost up to 3.3.
