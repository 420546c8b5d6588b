"""A reference model of docs/exchange-rules.md. The classes extend one another, from State to Exchange."""
