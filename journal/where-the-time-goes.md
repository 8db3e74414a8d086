# Where a study's time goes, at full size

## The question for separate machines

Since the new scheduler and budget, the wait has been measured only in virtual time, with costs that were typed in. Where does a real study's time go
at 40 hospitals and 60M patients, under the benchmark's faults, and at 1,000 sites behind a queue? Are the machines busy, is it the tail, or do they wait for each other?

One machine cannot say. The OMOP tables take 75 GB and their stores as much again, and sites that share cores with the coordinators measure each other.
The smallest networks that answer it are those of [the earlier runs](many-machines.md): three coordinators and a client, with ten machines of OMOP sites or twelve of light ones, each with eight cores.
