# Whether validators still diverge at full size

## The question

Release 0.5.0 lost six of 100 validators in 3 minutes at 100,000 orders/s, and one after a snapshot download with 20 million resting orders. [The level collision](bugs/price-levels-collide.md) explains the first; the second had no confirmed cause. One machine holds neither 100 validators at that rate nor 100 states of that size. So: with the fix, does any of 100 validators exit or diverge in 5 minutes at 100,000 orders/s, or at the daily load on 20 million resting orders while disks are replaced?
