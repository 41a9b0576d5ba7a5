//! Holds every third-party dependency, to prove that their versions compile together.
