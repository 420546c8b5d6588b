# Where the time goes on 100 validators

## The question

One machine cannot hold 100 validators at the daily load without making processors the only limit. So: on 100 validators over 34 machines, where does an order's time go, what does a validator spend its processor time on at capacity and with a starved needed voter, and what does each change of release 0.6.0 gain there?
